# A halted run could not be read from a holder that had left it

After a power cut, a holder without a seat does not know that its run is halted, and another run may take it before the members are back. It then hears nothing from the halted run's
leader, and knows only an old saved mark. A reader told it the mark only while there was no leader. So with the other holder's disk lost, reading failed though the copy was whole.

A reader now gives the mark and its digest whenever the leader has no clock. `myelin_sim --commands` found it, with seed 50001134. A short run hides it, since the repair pools the tails.
