# A feeder that had finished was called dead

A replay or fork sometimes said that its feeder had ended and would be started again, and then finished as it should.

The feeder exits with status 0 when it sees the run's end. Its command looks at the run on another connection, and can reap it before it has seen that end itself.

The command now says nothing of a feeder that succeeds. It would still restart one, in case that had seen the end from before a resume. The rover is left as it was, since it also exits with 0 on SIGTERM.
`Child.OneThatEndsWithTheRunIsNoNews` covers the rule. The race itself was found by reading, and not reproduced.
