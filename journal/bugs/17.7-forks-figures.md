# A fork's report names the wrong seed, and counts late samples that it lacks

- **Found by** a model, as tester `user` and `keeping`.
- **How it showed.** A fork from before its parent's reseeding named only the first seed. A fork from amid late samples counted later ones in `late_samples`.
- **Cause.** The facts had room for one seed. A seal's traces were inherited whole, though its samples were cut.
- **Fix.** The facts have `later_seeds`, and the traces are cut with the samples.
- **Test.** `fork_of_a_fork_names_the_wrong_seed` and `forks_report_counts_late_samples_that_it_lacks`.
- **Cost.** None. Forks that are already stored keep their traces.
