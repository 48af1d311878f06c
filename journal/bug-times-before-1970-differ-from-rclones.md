# Times before 1970 differed from rclone's

Found by: an independent tester (a model) of public bug reports.

**How it showed.** They came back up to 2 s off.

**Cause.** -1.25 s was written as `-2.75`: the second below, and a positive fraction.

**Fix.** Go and Python write and read a plain number.

**Cost.** Such a time from an earlier release now reads as rclone always read it, up to 2 s early. Nothing tells the two forms apart.

**Test.** `test_a_time_is_a_plain_number`, for both clients.
