# The container image reported its version as `(devel)`

**Status: fixed.**

**How it showed.** In [a check of the release](../checks/release-check.md), status could not tell two images apart.

**Cause.** Go takes the version from `.git`, which the image's build does not have.

**Fix.** The Dockerfile sets the version: the build argument `VERSION`, or else a hash of the source.

**Test.** `TestTheImagesBuildNamesItsVersion`. The Dockerfile's build command was run in a shell, but no image was built.

**Cost.** None.
