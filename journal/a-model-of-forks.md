# Generations tell branches apart, and one limit stays

**Status: current.**

[The specification](../spec/README.md) checks R1 and generations. An outside witness was modelled and rejected: [its patch](a-model-of-forks-witness.patch) applies to 21020fdc.
