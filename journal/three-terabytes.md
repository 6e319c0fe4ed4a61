# Five sites to one and back, with 3 TB on disk

## The question

With 3 TB really on disk over five sites, does the cluster go from five sites to one and back under load with no wrong answer? How long does a copy take, from an empty disk and by difference after an absence?
And how does a store with ten times more data than memory, the page cache included, answer retries of old ids and cold statements?

One machine cannot answer this. Ours has 79 GB of free disk, and a page cache that holds all of it.
The machines that we can borrow have 24 GiB of free disk each, so the smallest cluster that holds 600 GB a site has about 30 stores in each.
