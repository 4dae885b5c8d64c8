import socket
from collections.abc import Iterator

import pytest

import lineside


@pytest.fixture(autouse=True)
def private_bus(monkeypatch: pytest.MonkeyPatch) -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        pytest.exit("these tests need a network namespace of their own: run `make test-python`", returncode=1)
    monkeypatch.setenv("LINESIDE_CONFIG", "/dev/null")
    monkeypatch.setenv("LINESIDE_INTERFACE", "lo")
    monkeypatch.setenv("LINESIDE_CLOSE_LINGER", "10ms")


@pytest.fixture
def subscriber() -> Iterator[lineside.Subscriber]:
    with lineside.Subscriber("signal.>") as subscriber:
        yield subscriber


@pytest.fixture
def publisher() -> Iterator[lineside.Publisher]:
    with lineside.Publisher("north") as publisher:
        yield publisher
