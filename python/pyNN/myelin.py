"""Installed among PyNN's own backends, for scripts that choose one by name."""

import sys

import myelin.pynn

sys.modules[__name__] = myelin.pynn
