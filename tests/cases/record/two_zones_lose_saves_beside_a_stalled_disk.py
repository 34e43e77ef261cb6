"""With two zones, a disk that stalls for over 3 s under the third member lets the run go on in one zone,
though two sound nodes of its zone are idle.

Six nodes, three in each zone. The third member leads, and its syncs hang (as a follower of a paced run it is
unseated in time). After 3 s all that was held is accepted and saved, and so on until the disk counts as hung
at 5 s. The other zone's loss in between, with a restart of the stalled node (whose memory has the entries),
takes back over 3,000 saved ticks and their samples.

Right: zones.md says that for a third member that "has a slow disk" samples wait "as long as it takes", and
that neither zone's loss takes anything back while both answer. (Its last row admits 3 s for one that "casts
no vote, as in a long catch-up".) The seat should move within its zone first.
"""

import os
import runpy

os.environ.update(HOW="hang", NODES="6", WAIT="3")
runpy.run_path(
    os.path.join(os.path.dirname(os.path.abspath(__file__)), "two_zones_lose_saves_beside_a_cut_link.py")
)
