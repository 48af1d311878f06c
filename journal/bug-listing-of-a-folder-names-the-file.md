# Removing what a folder's listing gave deleted the file of its name

Found by: a tester (a model) of the fixes to the clients, as a lead.

**How it showed.** With both `model` and `model/x`, `rm(fs.glob("model/**"))` and `rm("model/**/**")` deleted both. With only the file, `find`, `ls` and `glob` of `model/` gave it.

**Cause.** A listing with folders included its own top, under a name which means the file to every other call. And a listing that found nothing fell back on the file, whatever the slash.

**Fix.** The top is left out if a file has its name, and a path with a final slash never lists a file. That replaces `expand`'s own rule for a final `**`.
A tester (a model) showed that this left out a pattern of namespaces, such as `lab-*/model/**`, which is found by a walk. There too the name now means the file (`test_a_pattern_of_namespaces_spares_the_file_too`).

**Cost.** One more look for each `glob`, or `find` with folders.

**Test.** `test_no_listing_of_a_folder_names_the_file`, through every layer; 36 of its 40 cases fail without the fix.
