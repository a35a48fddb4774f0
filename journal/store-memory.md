# The store waits for memory

## Memory
