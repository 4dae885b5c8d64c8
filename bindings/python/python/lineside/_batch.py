"""The list that a poll returns."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any, TypeVar

from . import _native

Item = TypeVar("Item")


def _ending_judgement(method: Callable[..., Any]) -> Callable[..., Any]:
    def call(batch: "Batch[Any]", *arguments: Any, **options: Any) -> Any:
        batch._judge = None
        return method(batch, *arguments, **options)

    return call


class Batch(list[Item]):
    """A list whose first loop has freshness judged before each item, until the next poll.

    Once it has been read in any other way it stays as it is, or the program could miss a notice that was put in later.
    """

    _judge: _native.Judge | None = None

    if not TYPE_CHECKING:
        # A property, since a native callable is not bound to its instance.
        __iter__ = property(_native.Pass)
        __getitem__ = _ending_judgement(list.__getitem__)
        __reversed__ = _ending_judgement(list.__reversed__)
        __add__ = _ending_judgement(list.__add__)
        # Native too, since an interrupt in Python code here would lose the events of `kept += poll()`.
        __radd__ = property(_native.Pass)
        copy = _ending_judgement(list.copy)
        sort = _ending_judgement(list.sort)
        reverse = _ending_judgement(list.reverse)

    def __reduce__(self) -> tuple[type[list[Item]], tuple[list[Item]]]:
        return list, (self.copy(),)
