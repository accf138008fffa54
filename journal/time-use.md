# Where the time goes

## Question

One replica on 8 cores holds the brief's 20,000 writes/s for 50 s, at the read rate of its disk. One machine cannot show what 60 do: how far the slowest
replica is behind the median, whether disks, cores or coordination set the pace, and what the network costs. `benchmarks/timeuse` records that beside each replica.
