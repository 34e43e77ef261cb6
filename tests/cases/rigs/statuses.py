"""A case's exit statuses."""

HELD = 0
NOT_SET_UP = 2
FAULT = 3  # not 1, which Python gives for an error in an import
MISSED = 4  # chance kept the script from its trigger
UNSUPPORTED = 77  # the machine lacks what the case needs
