# Merging metrics by hour and by day

At the full load, each series was in about 2,300 parts a day, with four samples in each. `bench history` has that layout.
