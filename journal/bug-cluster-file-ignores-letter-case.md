# One capital letter dropped sites from a cluster file

An independent model headed the last of three sites `[[Site]]`, and `holdout init` made a cluster of that site alone. To TOML the two spellings are different keys, so the parser saw no duplicate. The decoder then matched both to one field, and began the list anew. `Log_Size` likewise replaced `log_size`. The library has no option against that.

Demanding lower case would have been one line, but a recovered cluster's file has positions whose keys are `Term` and `Index`. So the file is decoded a second time into plain maps, and each key is compared with the fields of its type. A test changes the case of every key in a file, one at a time. No other TOML or JSON file is meant to be edited by an operator.

The same file accepted the peer addresses `' 10.0.1.2:7100'`, `10.0.3.300:7100` and `0.0.0.0:7100`, since only the port was checked. The obvious place for a stricter check was `Validate`. But that also judges the layouts in data directories, and `0.0.0.0` does work while all processes share a machine, so such a cluster could no longer have been opened. Hosts are therefore checked where an operator writes them: in `init`, in a file that no cluster has released, and in the new addresses of a change. A gateway's client address may still be a wildcard.
