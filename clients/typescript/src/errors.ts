/** Errors, classified by the caller's next action. */

/** A request failed. No partial answer is ever returned. */
export class LakeseekError extends Error {
  override name = "LakeseekError";
}

/** The service answered with an error. Status 503 may succeed later; 4xx needs a new request. */
export class RefusedError extends LakeseekError {
  override name = "RefusedError";

  constructor(
    readonly status: number,
    readonly code: string,
    message: string,
  ) {
    super(`${message} (${status} ${code})`);
  }
}

/** No node could be reached, or none answered within the timeout. */
export class UnavailableError extends LakeseekError {
  override name = "UnavailableError";
}

/** The response is not a complete lakeseek answer. */
export class InvalidResponseError extends LakeseekError {
  override name = "InvalidResponseError";
}
