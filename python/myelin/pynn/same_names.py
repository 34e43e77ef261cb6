"""What every standard model here shares."""

from typing import Any, ClassVar

from pyNN.parameters import ParameterSpace
from pyNN.standardmodels import build_translations

from .generators import live
from .units import takes_units


class SameNames:
    """For a standard model whose parameters need no translation."""

    default_parameters: ClassVar[dict[str, Any]]
    translations: ClassVar[dict[str, Any]]

    @takes_units
    def __init__(self, *arguments: Any, **parameters: Any) -> None:
        super().__init__(*arguments, **parameters)

    def __init_subclass__(cls) -> None:
        cls.translations = build_translations(*((name, name) for name in cls.default_parameters))

    def translate(self, parameters: ParameterSpace, copy: bool = True) -> ParameterSpace:
        return ParameterSpace(
            {name: live(value) for name, value in parameters.items()}, shape=parameters.shape
        )
