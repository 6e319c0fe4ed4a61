// Package structure holds the code to the table of packages in internal/README.md,
// so that neither can change without the other, and holds the documents to their links.
package structure
