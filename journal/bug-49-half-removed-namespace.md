# Bug 49. An `ns rm` that was cut short was never finished

**How it showed.** The gateway died after the seal. The namespace stayed in the directory, `status` never returned to ok, and drains were refused.

**Cause.** Only the gateway told the root.

**Fix.** A replica that has been sealed for 2 s tells the root too, until the map shows the tombstone. An applied seal is committed and is never lifted, so any replica may, also after a restart.

**Test.** `TestASealedNamespaceLeavesTheDirectoryWithoutItsGateway`.

**Cost.** None, unless a gateway is late.
