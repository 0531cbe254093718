// The call to the payment provider, as ../checkout/README.md specifies it.
import { post } from './post.js';

const timeoutMillis = 5000;

/**
 * pay never tries again, since a call that failed may have charged the buyer.
 * @param {URL} provider
 * @param {{order: string, buyer: string, cents: number, dry_run: boolean}} charge
 * @returns {Promise<void>}
 */
export async function pay(provider, charge) {
  const { status, text } = await post(provider, JSON.stringify(charge), { timeoutMillis });
  if (status !== 200 || JSON.parse(text).approved !== true) throw new Error(`it was not approved, with status ${status}`);
}
