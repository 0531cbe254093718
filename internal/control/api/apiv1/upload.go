package apiv1

// UploadPath takes, by POST, an artifact that is too large for a DeployRequest. It
// answers with the text for that request's Upload.
const UploadPath = "/uploads"

// ArchivePath takes an archive by POST, and answers with the text for a RestoreRequest's Upload.
// If the archive is from under another join token, ArchiveKeyHeader has its key in hexadecimal.
const (
	ArchivePath      = "/archives"
	ArchiveKeyHeader = "Forktree-Archive-Key"
)
