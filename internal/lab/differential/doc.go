// Package differential holds only tests. They send the same commands to a
// Holdout demo cluster and to a real redis-server and compare the replies, and
// they run Redis's own tools against Holdout.
//
// They need redis-server, redis-cli and redis-benchmark. Without those they
// skip, unless CI=true.
package differential
