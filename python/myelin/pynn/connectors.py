"""The connectors whose constructors in PyNN lose an argument, or cannot take what they document."""

import os
from typing import Any

import numpy as np
from pyNN import connectors

from .units import takes_units


class AllToAllConnector(connectors.AllToAllConnector):
    def __init__(self, allow_self_connections: Any = True, *arguments: Any, **keywords: Any) -> None:
        is_one_way = allow_self_connections == "NoMutual"
        super().__init__(is_one_way or allow_self_connections, *arguments, **keywords)
        self.allow_self_connections = allow_self_connections


class _AnyInteger:
    def __init__(self, n: Any, *arguments: Any, **keywords: Any) -> None:
        count = int(n) if isinstance(n, np.integer) else n
        super().__init__(count, *arguments, **keywords)  # type: ignore[call-arg]


class FixedNumberPreConnector(_AnyInteger, connectors.FixedNumberPreConnector):
    pass


class FixedNumberPostConnector(_AnyInteger, connectors.FixedNumberPostConnector):
    pass


class FixedTotalNumberConnector(_AnyInteger, connectors.FixedTotalNumberConnector):
    pass


class DistanceDependentProbabilityConnector(connectors.DistanceDependentProbabilityConnector):
    def __init__(self, d_expression: Any, *arguments: Any, **keywords: Any) -> None:
        super().__init__("0" if callable(d_expression) else d_expression, *arguments, **keywords)
        if callable(d_expression):
            self.d_expression = self.distance_function = d_expression


class DisplacementDependentProbabilityConnector(connectors.DisplacementDependentProbabilityConnector):
    def __init__(self, disp_function: Any, *arguments: Any, **keywords: Any) -> None:
        expression = self.DisplacementExpression(disp_function)
        connectors.IndexBasedProbabilityConnector.__init__(self, expression, *arguments, **keywords)


# PyNN's own constructor drops units without a trace, and scripts take the class from there too.
FromListConnector = connectors.FromListConnector
FromListConnector.__init__ = takes_units(FromListConnector.__init__)


class FromFileConnector(connectors.FromFileConnector):
    def __init__(self, file: Any, *arguments: Any, **keywords: Any) -> None:
        super().__init__(os.fspath(file) if isinstance(file, os.PathLike) else file, *arguments, **keywords)
