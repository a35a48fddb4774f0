module tally

go 1.22

require leaseflow v0.0.0

replace leaseflow => ../../../sdk/go
