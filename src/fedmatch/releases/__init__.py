"""Values that one site of a succeeded run sends to the other. `kinds.KINDS` has the module of each kind."""
