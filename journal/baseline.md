# The baseline

The tag `baseline` is commit `7ae3d888f74a99f6d591dc7e5441ff4e6be2cadf`: the first whole system, with its real structure and no tuning.
Later measurements compare with it.

Measured on a quiet 32-core AMD EPYC virtual machine with 128 GiB, six runs of each, five sites voting. Ranges are over all six.
Every run passed its audit.

    bench/measure --accounts 2000000 --writes 15000  --reads 60000  --duration 15s
    bench/measure --accounts 2000000 --writes 150000 --reads 600000 --duration 15s

| | a tenth of the peak | the peak, offered |
|---|---|---|
| writes/s carried | 15,000 | **74,000 to 106,000** |
| reads/s carried | 60,000 | 599,000 to 600,000 |
| write p99 at nyc (floor 40 ms) | 54 to 60 ms | 5.8 to 10.3 s |
| write p99 at lax (floor 68 ms) | 82 to 88 ms | 5.7 to 9.7 s |
| read p99 at nyc (floor 18 ms) | 27 to 33 ms | 83 to 175 ms |
| read p99 at lax (floor 46 ms) | 55 to 60 ms | 105 to 244 ms |
| cores: logs, stores, gateways, links | 4.8, 5.7, 2.1, 3.7 | 2.6, 12.7, 2.3, 1.2 |
| MB/s dirtied by the logs (`write_bytes`) | 3,500 to 4,400 | 360 to 450 |

## What surprised us

- A tenth of the load costs 17 cores and the whole of it 20. At low load every batch is tiny, and the time goes to system calls and wake-ups.
- The logs dirty ten times *more* bytes at a tenth of the load, so that cost is per sync and not per byte.
- We expected the machine's cores to be the first limit at peak. Writes level off with a third of them idle.

These runs are short and have a twentieth of the target's accounts, so compaction and cold reads have not had their say. They flatter the baseline.

Index: speed, in the order of the work | the first whole system, measured before any tuning
