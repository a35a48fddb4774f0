module outside-check

go 1.23
