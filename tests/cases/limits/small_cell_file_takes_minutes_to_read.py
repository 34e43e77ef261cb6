"""A model file of 1.4 MB keeps `check` busy and silent for over a minute before it reports a slip.

Twenty cells, each within its limits, have a reset of 16,000 short assignments. A population has an unknown
key. The script waits 60 s. The time grows with the number of cells, of which a model may have 256.

Right: status 2 within seconds, for the slip or for a limit. In the control each reset has 16 assignments and
a comment of the same length.
"""

import os

from rigs.case import CONTROL, verdict
from rigs.limits import SMALL, my, write

reset = "w=z;" * 16 + "#" * 63936 if CONTROL else "w=z;" * 16000
z = "+".join(f"v*{i}" for i in range(1300))
write(
    "m.toml",
    "".join(
        f'[[cell]]\nname = "c{k}"\nequations = "dv/dt = -v; w : 1; z = {z}"\nthreshold = "v > 1"\n'
        f'reset = "{reset}"\n'
        for k in range(20)
    )
    + SMALL
    + "slip = 1\n",
)
r = my("check", "m.toml", t=60)
verdict(r.status != 2 and f"check of {os.path.getsize('m.toml')} bytes: {r}", held=str(r))
