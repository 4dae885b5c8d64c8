"""The list that a poll returns."""

from collections.abc import Callable
from functools import partial
from types import MethodType
from typing import TYPE_CHECKING, Any, TypeVar

from . import _native

Item = TypeVar("Item")


class Batch(list[Item]):
    """A list that is filled as it is read, so that each item is judged when the program reaches it.

    A loop takes one item at a time. Any other use, but for `len` and `bool`, takes all the rest at once.
    """

    # While that owes it items.
    _receiver: "_native.Receiver[Item] | None" = None

    if not TYPE_CHECKING:
        # These run no Python code, in which an interrupt would lose the events of `kept += poll()`. They are properties,
        # since a native callable is not bound to its instance.
        __iter__ = property(partial(MethodType, _native.Pass))
        __len__ = property(partial(MethodType, _native.length))
        __bool__ = property(partial(MethodType, _native.has_items))
        __radd__ = property(partial(MethodType, _native.complete))

    def __reduce__(self) -> tuple[type[list[Item]], tuple[list[Item]]]:
        return list, (self.copy(),)


def _on_complete_lists(method: Callable[..., Any]) -> Callable[..., Any]:
    def call(*arguments: Any, **options: Any) -> Any:
        for argument in arguments:
            if isinstance(argument, Batch):
                _native.complete(argument)
        return method(*arguments, **options)

    return call


_NEED_NO_ITEMS = {"__class_getitem__", "__getattribute__", "__init__", "__new__", "__sizeof__"}

for _name, _method in vars(list).items():
    if callable(_method) and _name not in _NEED_NO_ITEMS | vars(Batch).keys():
        setattr(Batch, _name, _on_complete_lists(_method))
