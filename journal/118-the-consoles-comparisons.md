# The console's comparisons

## The problem

Four pages said something untrue, all because the console passed what was typed straight to the API, which takes a raw prefix and any two refs.

- "Under `/2027/d/`" gave "No files differ", and "Under `run1`" listed `run10/`.
- A branch against the newest version showed a colleague's new file as deleted. A merge would have deleted nothing.
- The log linked each commit to a diff from the version before, which for the oldest kept commit has expired. A folder's log lost the folder.
- When the page's own node died, a warning appeared, and the health beside it stayed green.

## What was chosen

- A path means its folder, and the file of that name if there is one, as for `varve diff`. If nothing differs and the path is in neither version, that is `not_found`.
- Whichever side names a branch, the page shows the branch against its base. Each file of the page is looked up in the newest version, and marked if it has changed since the base:
  at most 100 listings of one row, and one if nothing has been committed since.
- A commit has a page of its own, which says so when there is no earlier version to compare with.
- With no answer in 8 s, or an error, the health and every node read `unknown`, and the page links to one gateway of each zone.

## What was not

A diff from the base to the newest version, intersected with the page, is one query in a quiet namespace and any number of pages in a busy one. It also misses a file that was written again with equal bytes, which is a conflict.

The marks are not the merge's own verdict. They miss a new file in a folder that the branch deleted, which the page says, and they still mark a conflict that has been answered by writing the path again.
An exact list needs the commit's check as a query, which a dry run of a merge will need too.
