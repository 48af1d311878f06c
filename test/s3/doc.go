// Package s3 tests the S3 door of running clusters: with boto3, the AWS command line and rclone, and with requests that no
// client would make.
package s3
