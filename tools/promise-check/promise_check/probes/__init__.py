"""Small direct checks of the rows that no recorded history covers.

A probe is a function with a cluster of its own. It goes on past an expectation that fails, so that
one failure hides no other. `catalog` names them all.
"""
