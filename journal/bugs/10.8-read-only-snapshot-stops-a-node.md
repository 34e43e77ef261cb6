# A read-only snapshot under a data folder stopped its node

- **Found by** a model, as a tester.
- **Cause.** A starting node removes temporary files in every folder below its own, and failed if it could not. A file server's `.snapshot` may have caught one.
- **Fix.** It leaves hidden folders alone. Elsewhere it names a file that it cannot remove, and starts.
- **Test.** `RealFiles.ANodeLeavesAFileServersSnapshotsAlone`.
