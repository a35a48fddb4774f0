"""A recorded load, while faults overlap, on a network of machines that is emulated on this one.

tools/outside-check, or `leaseflow verify`, sends the load and judges every answer. This injects up
to three faults at once, heals them, sees that the cluster serves again, and repeats. It ends with a
loss of power on every node.
"""
