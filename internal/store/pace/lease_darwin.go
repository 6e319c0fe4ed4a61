package pace

import (
	"errors"
	"os"
)

// isOnlyDescriptor cannot tell on macOS, where a deleted file is therefore freed at once.
func isOnlyDescriptor(*os.File) (bool, error) { return false, errors.ErrUnsupported }
