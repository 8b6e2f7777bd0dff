"""Values that one site of a succeeded run sends to the other."""
