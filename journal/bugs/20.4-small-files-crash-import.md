# Small files crash or hang import, and run.json crashes every command

- **Found by** a model, as tester `limits`.
- **How it showed.** One wrong byte gave SIGBUS or an endless loop. 10 kB took gigabytes. Nested lists gave SIGSEGV.
- **Cause.** Only SIGSEGV was caught, around some calls of HDF5. Datasets and lines were read at any length, and JSON at any depth.
- **Fix.** Each call that reads an HDF5 file has limits on memory and processor time, and any crash until the files are closed is a refusal. Guarding only those calls failed for 1 of 1,906 changed bytes, where HDF5 overran a buffer and aborted later. A file may give no more values than gzip could pack into it. Lines have a limit, and a folder's JSON files one on depth.
- **Test.** Three scripts in `limits/`, `test_import.py` and `test_received_folder.py`.
- **Cost.** About twenty system calls for each call of HDF5.
