"""An event loop with a virtual clock, on which all processes of a consortium share one thread."""

import asyncio
import contextvars
import itertools
from collections import deque
from types import SimpleNamespace

from greenlet import getcurrent, greenlet

CURRENT_PROCESS = contextvars.ContextVar("process")
_THREAD_SECONDS = 0.001


class Process:
    """One start of a node. Once it is killed, its connections are closed and its threads do nothing more."""

    def __init__(self, name):
        self.name, self.is_running = name, True
        self.tasks, self.connections = {}, []
        self.deferred_calls = None
        """While the process is suspended, the callbacks that have become due."""
        self.context = contextvars.Context()
        self.context.run(CURRENT_PROCESS.set, self)

    def suspend(self):
        self.deferred_calls = self.deferred_calls or []

    def resume(self):
        calls, self.deferred_calls = self.deferred_calls or [], None
        asyncio.get_running_loop()._ready.extend(calls)

    def kill(self):
        self.is_running = False
        self.resume()
        for connection in self.connections:
            connection.close("the process was killed")
        for task in list(self.tasks):
            task.cancel()


class ReadyQueue(deque):
    def append(self, handle):
        process = handle._context.get(CURRENT_PROCESS)
        is_suspended = process and process.is_running and process.deferred_calls is not None
        (process.deferred_calls.append if is_suspended else super().append)(handle)


class VirtualLoop(asyncio.BaseEventLoop):
    def __init__(self):
        super().__init__()
        self._seconds, self._timer_numbers = 0.0, itertools.count()
        self._ready = ReadyQueue()
        self._selector = SimpleNamespace(select=self._advance_clock)

    def _advance_clock(self, timeout_seconds):
        self._seconds += timeout_seconds

    def _process_events(self, events):
        pass

    def _write_to_self(self):
        pass

    def time(self):
        return self._seconds

    def call_at(self, when, callback, *arguments, context=None):
        """Timers of equal time fire in the order of their creation."""
        return super().call_at(when + 1e-12 * next(self._timer_numbers), callback, *arguments, context=context)

    def create_task(self, coroutine, *, context=None, **options):
        task = super().create_task(coroutine, context=context, **options)
        tasks = (context[CURRENT_PROCESS] if context else CURRENT_PROCESS.get()).tasks
        tasks[task] = None
        task.add_done_callback(tasks.pop)
        return task

    def run_in_executor(self, executor, function, *arguments):
        """A greenlet stands for the thread. It runs without interruption until it calls `wait_for_result`."""
        result, process, context = self.create_future(), CURRENT_PROCESS.get(), contextvars.copy_context()

        def call_function():
            try:
                complete, value = result.set_result, function(*arguments)
            except Exception as error:
                complete, value = result.set_exception, error
            if not result.done():
                complete(value)

        self.call_later(_THREAD_SECONDS, lambda: process.is_running and greenlet(context.run).switch(call_function))
        return result


def wait_for_result(coroutine):
    """Block the calling thread of `run_in_executor` until `coroutine` has ended."""
    task, thread, process = asyncio.create_task(coroutine), getcurrent(), CURRENT_PROCESS.get()
    task.add_done_callback(lambda _: thread.switch() if process.is_running else thread.throw())
    thread.parent.switch()
    return task.result()


def run_on_virtual_loop(coroutine):
    """Return the result of `coroutine`, which runs as a single process."""
    loop = VirtualLoop()
    try:
        return loop.run_until_complete(loop.create_task(coroutine, context=Process("test").context))
    finally:
        loop.close()
