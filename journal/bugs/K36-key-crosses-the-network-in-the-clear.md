# Under `srun` the key crossed the network in the clear

- **Found by** a model, reading the manual (K36).
- **How it showed.** A launcher that copies its standard input had the key.
- **Cause.** The key was part of the order on the launcher's standard input, which `srun` does not encrypt.
- **Fix.** The order has a one-time secret and a hash of that and the key. The node listens under that secret, and the command sends it the key over TLS, whose
  session keys are agreed afresh. The hash keeps anybody else from giving the node a key. A file on a shared disk was no better, since NFS is in the clear too.
- **Test.** `test_the_launcher_does_not_see_the_key`.
- **Cost.** A node starts some 50 ms later, and ends if the command has not reached it in 30 s.
- **Left.** Whoever can both read the launcher's traffic and take the node's address can get the key. With `srun` they could also change the order.
