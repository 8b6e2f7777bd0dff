"""An event loop without I/O and timers, on which a simulated site completes each request before the next one starts."""

import asyncio
from collections import deque


class _Call:
    __slots__ = ("arguments", "function")

    def __init__(self, function, arguments):
        self.function, self.arguments = function, arguments

    def cancel(self):
        self.function = None


class InlineLoop(asyncio.AbstractEventLoop):
    """The functions of threads run on it too, one at a time and in random order. A `BaseException` ends them all."""

    def __init__(self, random):
        self._random, self._calls, self._jobs, self._tasks = random, deque(), [], []

    def get_debug(self):
        return False

    def call_exception_handler(self, context):
        """A crash abandons tasks and futures."""

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine):
        return asyncio.Task(coroutine, loop=self)

    def call_soon(self, function, *arguments, context=None):
        self._calls.append(call := _Call(function, arguments))
        return call

    def call_later(self, delay_seconds, function, *arguments, context=None):
        return self.call_soon(function, *arguments)

    def run_in_executor(self, executor, function, *arguments):
        self._jobs.append((future := self.create_future(), function, arguments))
        return future

    def start_task(self, coroutine):
        """Return the task once it has ended, or waits for the function of a thread that has called this method."""
        self._tasks.append(task := self.create_task(coroutine))
        while self._calls or self._jobs:
            if self._calls:
                if (call := self._calls.popleft()).function:
                    call.function(*call.arguments)
                continue
            future, function, arguments = self._jobs.pop(self._random.randrange(len(self._jobs)))
            try:
                future.set_result(function(*arguments))
            except Exception as error:
                future.set_exception(error)
        return task

    def run_until_complete(self, coroutine):
        """Also complete the tasks that are started meanwhile, and raise their exceptions."""
        asyncio._set_running_loop(self)
        try:
            self.start_task(coroutine)
            return [task.result() for task in self._tasks][0]  # noqa: RUF015 (it has to visit every task)
        finally:
            self._tasks.clear()
            asyncio._set_running_loop(None)
