package apiv1

// UploadPath takes, by POST, an artifact that is too large for a DeployRequest. It
// answers with the text for that request's Upload.
const UploadPath = "/uploads"
