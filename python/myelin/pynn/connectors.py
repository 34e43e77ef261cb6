"""The connectors whose constructors in PyNN lose an argument, or cannot take what they document."""

import os
from typing import Any

from pyNN import connectors


class DistanceDependentProbabilityConnector(connectors.DistanceDependentProbabilityConnector):
    def __init__(self, d_expression: Any, *arguments: Any, **keywords: Any) -> None:
        super().__init__("0" if callable(d_expression) else d_expression, *arguments, **keywords)
        if callable(d_expression):
            self.d_expression = self.distance_function = d_expression


class DisplacementDependentProbabilityConnector(connectors.DisplacementDependentProbabilityConnector):
    def __init__(self, disp_function: Any, *arguments: Any, **keywords: Any) -> None:
        expression = self.DisplacementExpression(disp_function)
        connectors.IndexBasedProbabilityConnector.__init__(self, expression, *arguments, **keywords)


class FromFileConnector(connectors.FromFileConnector):
    def __init__(self, file: Any, *arguments: Any, **keywords: Any) -> None:
        super().__init__(os.fspath(file) if isinstance(file, os.PathLike) else file, *arguments, **keywords)
