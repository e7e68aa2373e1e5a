package bucket

// SetPartBytes makes uploads to an S3 bucket go in smaller parts.
func SetPartBytes(b Bucket, size int64) { b.(watched).inner.(*s3).partBytes = size }
