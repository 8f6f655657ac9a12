package catalog

// GetDeletionMarker returns the key that has a change at the revision of every deletion of key.
func GetDeletionMarker(key string) string { return getDeletionMarker(key) }
