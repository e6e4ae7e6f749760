"""Waits and threads."""

import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")


def until(test: Callable[[], T], seconds: float, every: float = 0.1) -> T:
    """Returns the test's first true result, or its last when the time is up."""
    end = time.monotonic() + seconds
    while not (got := test()) and time.monotonic() < end:
        time.sleep(every)
    return got


def background(work: Callable[[], T]) -> Future[T]:
    return ThreadPoolExecutor(1).submit(work)
