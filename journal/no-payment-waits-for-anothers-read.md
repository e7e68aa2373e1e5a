# No new payment waits for a read of the disk that another operation needs

**Status: current.**
