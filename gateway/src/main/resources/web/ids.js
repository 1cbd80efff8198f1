// An id is a plain number or a name. The page keeps and asks for everything by number, and shows the name.

const MOST_CHARACTERS = 256;

export const isNumber = (id) => /^(0|[1-9]\d{0,18})$/.test(id) && BigInt(id) < 2n ** 63n;

/** Empty if the text is an id. */
export function faultOf(id) {
  if (id === '') return 'An id cannot be empty.';
  return [...id].length > MOST_CHARACTERS ? `An id has at most ${MOST_CHARACTERS} characters.` : '';
}

/** In a path these names are other routes, or are resolved away, so they go by their numbers. */
const NUMBERS = new Map([
  ['version', '6675728300440826650'],
  ['history', '7321349891256006941'],
  ['.', '5599362104817208426'],
  ['..', '6828011081595845693'],
]);

export const pathOfQuery = (id) => `v1/queries/${NUMBERS.has(id) ? `${NUMBERS.get(id)}?query_name=${id}` : encodeURIComponent(id)}`;

/** A name must not reverse the words beside it, or hide some of itself. */
export const shown = (number, name) => name?.replace(/[\p{Cc}\p{Bidi_Control}]/gu, '\ufffd') ?? number;
