//go:build !linux

package main

import (
	"log"
	"os"
)

func forget(*os.File) { log.Fatal("-cold needs Linux") }
