# After an outage, accepted input is reported as refused

- **Found by** a model, as tester `receipts`.
- **How it showed.** The receipts of 20 samples and a lesion raised "over 65536 ticks old", though they had acted.
- **Cause.** The members had forgotten the outcome, and refused the client's resend.
- **Fix.** They keep the outcomes of the last 4,096 old interventions. Where they no longer know, they answer `unknown`, and the receipt raises `RunError`.
  Keeping every sample's fingerprint longer was ruled out: each member copies its ledger on its own thread for every snapshot.
- **Tests.** The two named `..._not_called_refused_after_...`, `SampleSealerTest.AnyOldTickGetsItsMarkerAndNoAcceptedSampleIsCalledRefused`.
- **Cost.** A new kind of answer.
