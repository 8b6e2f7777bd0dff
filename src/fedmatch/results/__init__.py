"""The stored result of a run, and its export. No code here depends on the method that produced a result."""
