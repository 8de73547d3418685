# The cost of coverage
