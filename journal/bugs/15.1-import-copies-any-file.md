# A received network makes import copy any file

- **Found by** a model, as tester `limits`.
- **How it showed.** A dataset kept its bytes in the cluster's key, which became the model's weights.
- **Cause.** HDF5 follows external storage, external links and virtual datasets by default.
- **Fix.** All three are refused, also behind a soft link. So are pipes and devices. Paths in the JSON files may still lead outside the folder, since BMTK's own examples share their components that way, and each such folder is named. A model's `file` may too: it stands in plain sight, and `from_file` writes absolute paths.
- **Test.** `limits/import_copies_the_key_into_the_model`, and `test_import.py`.
- **Cost.** A network that was put together from links must be copied into one file.
