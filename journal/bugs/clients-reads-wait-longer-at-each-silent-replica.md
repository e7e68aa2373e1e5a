# A Python or Java read doubles its wait at each silent address, and fails although the next one serves

**Status: open.**

**Found by.** An independent check of the clients at a5bef346.

**How it showed.** Three of four fronts were frozen. A write took 6 s. A read failed after 10 s, and had never asked the fourth.

**Cause.** A read doubles an attempt's time after every timeout, in case it needs the archive.

**Possible fix.** None has been tried. Lengthen the attempts only after a whole round of the addresses.

**Test.** `TestAThinClientsReadPassesThreeSilentAddresses`, in clients/open_thin_bugs_test.go, is expected to fail. It needs `clients/run`.
