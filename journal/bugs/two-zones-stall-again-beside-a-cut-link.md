# With two zones and one copy, a cut link stalls the run again and again (open)

- **Found by** a model, as tester `z-zones`.
- **How it showed.** With the third member cut from two nodes without a seat, the lead changed every 4 to 5 s, and saving stood for 2 s each time. With the followers' link cut, the third member got its modules back after 10 s, and saving stood for 2 s more.
- **Cause.** By reading: the fix that keeps both zones in use no longer blames that member for a link, nor remembers such blame on a follower.
- **Fix.** None was tried. That fix stays, since the bugs that it ends lost saved ticks.
- **Test.** `lead_goes_to_and_fro_beside_two_cut_links` and `slow_third_member_comes_back_beside_its_cut_link`, marked as open.
- **Cost.** None.
