# 360. Plain words in the code

The code had grown words of its own for things that the field has names for. The manual no longer used them, so a reader had to learn two vocabularies.
One commit renamed identifiers, files, tests, comments and the internal protos' names. Earlier entries keep their text, and this table translates them.

| earlier entries say | the code now says | for example |
| --- | --- | --- |
| patience | timeout | `ReadTimeout`, `harness.Timeout` |
| spill | implicit transaction | `KIND_IMPLICIT`, `commitAsImplicit` |
| fate (of a transaction) | transaction outcome | `TransactionOutcome` |
| overtaken (of a write) | source changed | `Result.SourceChanged`, `source_changed.go` |
| fallback | previous copy | `PreviousCopies` |
| relieve | release | `ReleaseCopies` |
| vouch, word (of the stores) | verify, verification | `namespacepb.Verification`, `packs.Verification` |
| question (of a waiting commit; in a store) | verify request; verifier | `VerifyRequest`, `store.verifier` |
| grounds | verified references | `verifiedRefs` |
| errand, look (in consensus) | note request, read check | `backing/read_check.go`, `model/read_check.pml` |
| struck (of a replica) | removed | `ACT_REMOVE` |
| written off | declared dead | `Node.DeclaredDead` |

## What keeps its old name

Whatever is stored, compared or shown: the numbers of fields, the prefix `_spill-`, the texts of errors, the duty `relieve`, and `written_off` in the API, the metrics and `varve status`.
So do other senses of the same words. A node's start is still overtaken by a later one, a node has a fate in the root, and a leader vouches for a replica that recovers.

## How it was checked

The risk in renaming by a table is silent capture: a `patience` that becomes `timeout` can hide another `timeout`, and still compile.
So each of the 775,000 identifiers outside generated code was resolved before and after, and each still refers to the same declaration.
That check caught one slip, in `tables`, where `patience` is a count and was left alone. No string in the product changed. The recorded logs replay as they did, and `docs/reference.md` is the same.
