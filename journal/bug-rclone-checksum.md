# `rclone sync --checksum` missed a change of equal size

Found by: a reading (by a model) of the limits.

**How it showed.** The sync succeeded, and left the old file.

**Cause.** A file from a native door has no MD5. rclone then looks for one in the object's head, and without it compares sizes.

**Fix.** For rclone's `HEAD` of such an object the gateway reads it, and gives `X-Amz-Meta-Md5chksum`. It remembers up to 65,536 sums by contents. One that takes over a minute goes on while rclone is told to ask again.

**What else was weighed.** An MD5 at each write would leave out all stored files, and uploads that skip known blocks. A made-up sum would fail rclone's check after the transfer. Neither was built.

**Cost.** rclone asks for the head to learn a file's time too, and the two cannot be told apart. So its first look at such a file, at each gateway, reads all of it, and one that outlasts rclone's retries fails that run. A file whose bytes are lost gets no sum.

**Test.** `TestRcloneSyncByChecksumSeesAChangeThatCameThroughANativeDoor` and `TestASumThatOutlastsItsRequestServesTheNext`.
