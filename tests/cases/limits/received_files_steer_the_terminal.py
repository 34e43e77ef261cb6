"""Escape sequences in a received SONATA configuration, model file or run.json reach the terminal unchanged,
in the refusal.

Such text can clear the screen, forge lines, set the window's title, and in some terminals fill the clipboard.

Right: escape it, as is done for names within HDF5 files and for a model's synapse and array files. In the
control the text has no control character.
"""

import json

from rigs.case import CONTROL, need, verdict
from rigs.limits import SMALL, my, sonata, text, write

bad = "forged" if CONTROL else "\x1b]0;title\x07\x1b[2Jforged"
results = {}
for key in "nodes_file", "node_types_file":
    config = sonata(key)
    config["networks"]["nodes"][0][key] = bad
    results["import, " + key] = my("import", write(key + "/config.json", config), "--out", "model")
results["import, network"] = my("import", write("c.json", {"network": bad}), "--out", "model")
results["check, receptor"] = my(
    "check",
    write(
        "m.toml",
        SMALL + f'[[stimulus]]\nto = "m"\npoisson = {{ rate = 1, weight = 1 }}\n'
        f'receptor = {{ {json.dumps(bad)} = "a" }}\n',
    ),
)
need(
    my("run", write("s.toml", SMALL), "--out", "r", "--ticks", 50, "--pace", "off", "--threads", 1).status
    == 0,
    "a run",
)
write("r/run.json", {**json.loads(text("r/run.json")), "local": False, "key_file": bad})
results["status, key_file"] = my("status", "r")
raw = [what for what, r in results.items() if "\x1b" in r.out + r.err]
verdict(raw and f"raw escape sequences in the output of: {raw}, as in {results[raw[0]].err!r}")
