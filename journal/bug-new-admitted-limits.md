**presigned-by-the-clock (P52, P72)** is [fixed for one wrong clock](bug-new-clock-behind.md), and **one-key-takes-all (P81)** [for holds and transactions](bug-new-shares-of-keys.md).
