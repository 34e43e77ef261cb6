# Robots with their own clocks, and the ROS node

## The problem

A bridge of 25 lines at 500 Hz had 114 of 5,036 samples refused, since messages that bunch named one tick twice. It also applied commands 5 to 8 ticks early.

## When an offer leaves

| Option | Verdict |
|---|---|
| At once, and a second offer waits for the next tick | The log would have a tick's oldest sample |
| As the next tick begins, for that tick | Keeps the whole deadline, but every sample acts a tick later |
| As its tick ends, for that tick | Chosen. It spends 1 ms of the deadline and adds nothing to the loop. With a deadline under 3 ms it names a later tick |
| The newest again in every tick | Gives the same spikes, since values hold, but logs a 40 Hz scan 25 times. Only a refused sample goes again |

In a loop of 95 s at 1 kHz on a loaded machine, `now()` gave the tick just ended in over 90% of calls, and memory stayed at 41 to 43 MB.

`at()` and `now()` have streams of their own, so that they take nothing from a reader. A node keeps one subscription for a client's feed, so those streams never begin in the future.
A wrong guess: in lock-step "the newest computed" is not the step's last tick. It was 12 ticks further on, by the sensor's and the link's delays.

## The node

It is Python, so that users need not compile against their ROS. It uses only rclpy's stable interface.

`benchmarks/ros_node.py` times the loop from a second node, and subtracts the sensor's delay and one tick. What remains is two hops through ROS, the node's work, and up to 1 ms of waiting for the next of 500 commands a second.
So the floor at p99 is about 1 ms over a bare echo between two Python nodes.

| Design | Idle 32-core virtual machine, three runs of 10 s: p50, p99 in ms | Loaded machine, three runs of 4 s: p50 |
|---|---|---|
| A bare echo | 0.8 to 1.3, 1.5 to 2.6 | 0.5 to 0.8 |
| 1. Two threads; a command is made when it is due (95b8daaa) | joints 1.5 to 2.0, 3.7 to 4.8; scans 1.5 to 2.0, 3.3 to 4.8 | |
| 2. The same, but made and serialized before it is due (0376192c) | joints 1.4 to 1.9, 3.4 to 6.3; scans 1.4 to 2.7, 3.2 to 7.1 | 1.11 to 1.25 |
| 3. One thread for both ways, which sleeps | | 1.14 to 1.47 |
| 4. One thread, which polls for 2 ms before a command. Chosen | | 0.82 to 1.02 |

In the middle column the timing node had two threads that slept, and their waking counted against the node. In the last it polls, as it does now. There the bare echo's own p99 was 3 to 6 ms, so only medians mean anything.

Design 2 gained nothing by itself on the idle machine, against our guess: the time goes into waking idle cores, not into making the message.
rclpy's experimental `EventsExecutor` took half the processor time a message and 0.05 ms less a hop, but a benchmark with it in the node never ended. That was not traced.

| Target | Figure |
|---|---|
| At most 2 ms at p99, at 500 Hz | Missed by designs 1 (3.3 to 4.8 ms) and 2 (3.2 to 7.1 ms). Design 4 misses too, with 2.57, 2.23 and 2.53 ms on an idle Zen 5, where the bare echo took 1.45, 0.85 and 1.10 |
