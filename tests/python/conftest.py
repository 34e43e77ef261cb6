from built_package import cli  # noqa: F401
