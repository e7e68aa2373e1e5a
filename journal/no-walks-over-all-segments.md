# The loop never visits all segments, and small segments are copied in groups

**Status: current.**

## The slow restart
