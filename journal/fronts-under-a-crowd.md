# Fronts under a crowd of 40,000 sessions

**Status: current.**
