module leaseflow

go 1.19
