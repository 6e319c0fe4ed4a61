// Command archive makes an encrypted repository with millions of postings, for bench/archive/run.
//
//	go run ./bench/archive DIRECTORY RECIPIENT MILLIONS
package main

import (
	"context"
	"log"
	"os"
	"strconv"

	"holdout/internal/cluster"
	"holdout/internal/lab/archivegen"
	"holdout/internal/storage/objstore"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: archive DIRECTORY RECIPIENT MILLIONS")
	}
	millions, err := strconv.Atoi(os.Args[3])
	if err != nil {
		log.Fatal(err)
	}
	bucket, err := objstore.Open(os.Args[1])
	if err == nil {
		_, err = archivegen.Make(context.Background(), bucket, cluster.Backup{URL: os.Args[1], Recipients: os.Args[2:3]}, 1_000_000, millions)
	}
	if err != nil {
		log.Fatal(err)
	}
}
