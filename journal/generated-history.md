# A rebuild of 2 TB is tested on a generated history, with large memos and a whole real index

**Status: current.**

The run of 2 TB has not been made yet. [The lab's manual](../docs/lab.md#a-generated-history) has the command.
