# Noticing a loop that runs open

## The problem

The manual's loop drops its receipts, and only receipts told of refusals. Samples of the wrong length vanished, and an unpaced run accepted 0 of 4,000 without a word.

## The choice

What the client can know by itself raises in `send`: length, finiteness, a tick before the run, a replay, an unpaced run.

What only the input log knows comes later, and warns. Raising from a later `send` was the other option. But a partition makes every sample late for seconds, and a
robot's controller must outlive that. So one warning follows each row of 100 refusals, five times the longest gap that a failover may leave, and one follows at closing if
most samples were refused, which covers short scripts.

## A wrong guess

`ticks()` was first made to raise for every unpaced run. A finished one gives no ticks, and a test holds it to that. Yet a short unpaced run can end before its loop
begins, so that case warns.
