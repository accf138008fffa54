package configfile

import (
	"os"
	"runtime"
)

// SyncDirectory makes the creations and renames in directory durable. Windows has no such call.
func SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}
