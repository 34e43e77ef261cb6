# A process of `multiprocessing` lost its input as it ended

- **Found by** a model, as tester `steps`.
- **How it showed.** A worker that kept its connection in an attribute ended with status 0, and its lesion was never logged.
- **Cause.** Such a process leaves by `os._exit`, so `atexit` never closed its connections.
- **Fix.** A finalizer of `multiprocessing` closes them, after the worker's other threads have ended.
- **Test.** `test_a_worker_process_delivers_its_input_as_it_ends`.
- **Cost.** A worker's end waits for its answers.
