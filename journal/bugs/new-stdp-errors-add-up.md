# Additive STDP drifted on regular trains, and lost the tail of a large trace

- **Found by** a model, while tracing K10. Tester `pynn` had seen the second, as 0.005 `w_max`.
- **How it showed.** Balanced pairs at 250 Hz were 0.14 `w_max` off after 100 s. Target spikes that began 13.5 `tau_plus` after a long burst left a weight 0.05 short.
- **Cause.** Exponential codes are 2.4 × 10⁻⁴ off and the kernel's exponential 4 × 10⁻⁶. A regular train repeats one error, and hard bounds do not forget it. `K+` was dropped at 2 × 10⁻⁶ of its value, however large that was.
- **Fix.** [Numerics 2](numerics-2.md) keeps those codes only where a soft bound forgets their error, has an exponential to the last bits, and keeps `K+` for 32 `tau_plus`.
- **Test.** `AdditiveWeights.DoNotDriftOnRegularTrains`, `Stdp.KeepsWhatIsLeftOfALargeTrace`.
- **Left.** A change is still a float. Perfectly balanced pairs that never meet a bound add up about 10⁻⁷ of all that they move.
