# Bug 15. `link/..` in a local path leads to another folder

**How it showed.** With `latest/../out`, where `latest` is a link, `put -r` and `sync` published another folder, and `get` overwrote a file that was not named. Also, `sync --delete` downwards
chose what to delete from the other folder, `verify --manifest` read the other folder's bytes, and a config took the other folder's `ca_file`.

**Cause.** `filepath.Join`, `Dir`, `Clean` and `WalkDir` drop `link/..` by its spelling. The system follows the link first.

**Fix.** These paths are only ever appended to or split (`inFolder`, `walkFolder`), so the system decides what they mean. Python never cleaned them.
The `--dir` of `serve` and `dev` is unchanged, since another reading of it would move existing data.

**Tests.** `TestALocalPathMeansWhatTheSystemTakesItFor`, `TestAConfigTrustsTheAuthorityThatIsReallyBesideIt`.

**Cost.** None.
