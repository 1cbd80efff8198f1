// What the tab keeps across a change of rider and a reload, so that neither needs a server.

const RIDERS = 'tailwatch-last-seen-2';
const SETTING = 'tailwatch-setting-1';
const REMEMBERED = 20;

const riders = () => JSON.parse(sessionStorage.getItem(RIDERS)) ?? [];

/** The cluster's `clock` and `bounds`, and the `queries` that were watched last. */
export const setting = { queries: [], ...JSON.parse(sessionStorage.getItem(SETTING)) };

export const recallRider = (id) => riders().find(({ rider, name }) => rider === id || name === id);
export const recallQuery = (id) => setting.queries.find(({ query, query_name: name }) => query === id || name === id);

export function rememberQuery({ query, query_name, rider, rider_name, measure }) {
  const others = setting.queries.filter((other) => other.query !== query);
  setting.queries = [{ query, query_name, rider, rider_name, measure }, ...others].slice(0, REMEMBERED);
}

/** Paths are what fills the storage, so they give way until the rest fits: the oldest first, and a silent rider's last. */
export function remember(record) {
  const all = [{ ...record }, ...riders().filter(({ rider }) => rider !== record.rider)].slice(0, REMEMBERED);
  const spare = all.toReversed().sort((one, other) => Boolean(one.alarm) - Boolean(other.alarm));
  for (const rider of [{}, ...spare]) {
    delete rider.paths;
    try {
      sessionStorage.setItem(RIDERS, JSON.stringify(all));
      sessionStorage.setItem(SETTING, JSON.stringify(setting));
      return;
    } catch (error) {
      if (error.name !== 'QuotaExceededError') throw error;
    }
  }
}
