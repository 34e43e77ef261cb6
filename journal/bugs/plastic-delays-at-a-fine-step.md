# A plastic projection looked at every delay in every step

Random models of 108 neurons ran at a fifth of real time, and their trials took 10 s. They had plastic delays of up to 255 ms at steps of 1/64 or 1/100 ms.
`Visits::list` took 81% of the time: it looked at each delay's place in its ring in each step, so a tick cost the square of its steps even without a spike.

It now keeps the steps that have visits, in the same order. Two such runs of 700 ticks went from 3.4 and 4.5 s to 0.46 and 0.68 s, with the same digests.
No test times it. The tests of learning cover the order, and the rebuilding of that list from a checkpoint.
